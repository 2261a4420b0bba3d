{{- $founders := list }}
{{- range until (int .Values.founders) }}
{{- $founders = append $founders (printf "https://%s-%d.%s:8080" $.Release.Name . (include "larkspur.domain" $)) }}
{{- end }}
{{- if lt (int .Values.nodes) (int .Values.founders) }}{{ fail "nodes must be at least as many as founders" }}{{ end }}
{{- $options := dict "nodes" (join "," $founders) "listen" "0.0.0.0" "data-dir" "/var/lib/larkspur/node" "tls-dir" "/etc/larkspur/tls" "ca" "/etc/larkspur/tls/ca.pem" }}
{{- if .Values.stripeAdapter.enabled }}
{{- $_ := set $options "payment-url" (printf "https://%s-stripe.%s.svc:9100" .Release.Name .Release.Namespace) }}
{{- $_ := set $options "provider-ca" "/etc/larkspur/tls/ca.pem" }}
{{- end }}
{{- $options = mergeOverwrite $options .Values.options }}
{{- range list "payment-url" "warehouse-url" }}
{{- $_ := required (printf "options.%s is required" .) (get $options .) }}
{{- end }}
{{- $flags := list "allow-plaintext" "archive-keeps-copies" "backup-wait" "quick-cold-start" "require-fencing-token" }}
{{- $switchedOff := list "archive" "backup" "feed" }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-options
  labels: {{- include "larkspur.labels" (list . "node") | nindent 4 }}
data:
  {{- range $name, $value := $options }}
  {{- if regexMatch "(-key|-secret)$" $name }}{{ fail (printf "options.%s is a secret. Put it in the Secret %s" $name $.Values.secret) }}{{ end }}
  {{- /* YAML reads off, no, on and yes as booleans. */}}
  {{- if and (kindIs "bool" $value) (not (has $name $flags)) }}
  {{- if or $value (not (has $name $switchedOff)) }}{{ fail (printf "options.%s needs quotes, since YAML reads its value as %t" $name $value) }}{{ end }}
  {{- $value = "off" }}
  {{- end }}
  {{- /* Helm reads each number as a float, and would write 5000000 as 5e+06. */}}
  LARKSPUR_{{ $name | upper | replace "-" "_" }}: {{ (kindIs "float64" $value | ternary (int64 $value) (kindIs "slice" $value | ternary (join "," $value) $value)) | toString | quote }}
  {{- end }}

{{- if .Values.stripeAdapter.enabled }}
{{- $labels := include "larkspur.labels" (list . "stripe") }}
{{- $adapter := .Values.stripeAdapter }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-stripe
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $adapter.replicas }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "larkspur.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zoneLabel | default "kubernetes.io/hostname" }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: adapter
          {{- include "larkspur.container" . | nindent 10 }}
          command: [/opt/larkspur/larkspur, stripe-adapter]
          args: [--stripe-url, {{ quote $adapter.stripeUrl }}, --listen, 0.0.0.0, --port, "9100", --tls-dir, /etc/larkspur/tls]
          envFrom:
            - secretRef: {name: {{ $adapter.secret }}}
          ports:
            - {name: api, containerPort: 9100}
          # A new release may first have to index a large table.
          startupProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1800
          readinessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $adapter.resources }}
          volumeMounts:
            - {name: tls, mountPath: /etc/larkspur/tls, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        {{- include "larkspur.volumes" $adapter.tlsSecret | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-stripe
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 9100, appProtocol: https}
---
{{ include "larkspur.budget" (list . "stripe") }}
{{- end }}

{{- $labels := include "larkspur.labels" (list . "node") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.nodes }}
  # After a full stop no node is ready without its peers, so one at a time would never get past the first.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ merge (dict "checksum/options" (include (print .Template.BasePath "/options.yaml") . | sha256sum)) .Values.podAnnotations | toJson }}
    spec:
      {{- include "larkspur.pod" . | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}
      # A node hands its shards on, and ships its last orders to the backup.
      terminationGracePeriodSeconds: 60
      topologySpreadConstraints:
        {{- range compact (list "kubernetes.io/hostname" .Values.zoneLabel) }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      {{- if .Values.zoneLabel }}
      initContainers:
        - name: read-zone
          {{- include "larkspur.container" . | nindent 10 }}
          command: [/opt/larkspur/deploy/container/read-zone, {{ quote .Values.zoneLabel }}, /tmp/zone]
          env:
            - name: LARKSPUR_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
      {{- end }}
      containers:
        - name: node
          {{- include "larkspur.container" . | nindent 10 }}
          {{- if .Values.paused }}
          command: [bash, -c, "trap exit TERM; sleep infinity & wait"]
          {{- else }}
          command:
            {{- with .Values.javaOptions }}
            # As a variable of the container they would reach an operator's commands too, which can't have the node's ports or its heap.
            - env
            - {{ printf "LARKSPUR_JAVA_OPTS=%s" . | quote }}
            {{- end }}
            - /opt/larkspur/deploy/container/start-node
            - $(POD)
            - {{ .Values.zoneLabel | empty | ternary "" "/tmp/zone" | quote }}
          # A rolling update goes on once a pod is ready, so the pod must first have caught up. A restart would not hurry that.
          startupProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 302400 # a week
          # From then on it is /healthz, since a repair fails /readyz on sound nodes, which must stay in the Service.
          readinessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 30
          {{- end }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: LARKSPUR_URL
              value: https://$(POD).{{ include "larkspur.domain" . }}:8080
            - name: LARKSPUR_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          envFrom:
            - configMapRef: {name: {{ .Release.Name }}-options}
            - secretRef: {name: {{ .Values.secret }}}
          ports:
            - {name: api, containerPort: 8080}
            - {name: peers, containerPort: 8180}
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/larkspur}
            - {name: tls, mountPath: /etc/larkspur/tls, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- with .Values.extraVolumeMounts }}{{ toYaml . | nindent 12 }}{{ end }}
      volumes:
        {{- include "larkspur.volumes" .Values.tlsSecret | nindent 8 }}
        # Only read-zone gets the token, so the node itself has no access to Kubernetes.
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap: {name: kube-root-ca.crt}
        {{- with .Values.extraVolumes }}{{ toYaml . | nindent 8 }}{{ end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}

{{- $labels := include "larkspur.labels" (list . "node") }}
# Gives each pod a lasting name. Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 8080}
    - {name: peers, port: 8180}
---
# For storefronts, operators and an ingress.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 8080, appProtocol: https}
---
{{ include "larkspur.budget" (list . "node") }}

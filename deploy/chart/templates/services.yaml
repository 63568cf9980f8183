apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "shardlog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes need each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "shardlog.labels" . | nindent 4 }}
  ports:
    - {name: binary, port: {{ .Values.ports.binary }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "shardlog.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "shardlog.labels" . | nindent 4 }}
    app.kubernetes.io/component: writer
  ports:
    - {name: https, port: {{ .Values.ports.http }}, targetPort: https}

apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "shardlog.labels" . | nindent 4 }}
data:
  node.yaml: | {{- include "shardlog.nodeConfig" . | nindent 4 }}
  cluster.yaml: |
    options: {{ toJson .Values.options }}
    nodes: {{- include "shardlog.nodes" . | trim | nindent 6 }}

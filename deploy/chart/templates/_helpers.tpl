{{- define "shardlog.labels" -}}
app.kubernetes.io/name: shardlog
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "shardlog.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The roles that run, each with the defaults filled in. */}}
{{- define "shardlog.roles" -}}
{{- range $role, $own := .Values.roles }}
{{- if not (and $.Values.bucket (eq $role "object-store")) }}
{{ $role }}: {{ mergeOverwrite (deepCopy $.Values.defaults) $own | toJson }}
{{- end }}
{{- end }}
{{- end }}

{{/* The binary address of every node, by role and name. */}}
{{- define "shardlog.nodes" -}}
{{- range $role, $spec := include "shardlog.roles" . | fromYaml }}
{{- if $spec.replicas }}
{{ $role }}:
{{- range until (int $spec.replicas) }}
{{- $name := printf "%s-%s-%d" $.Release.Name $role . }}
  {{ $name }}: {{ $name }}.{{ include "shardlog.domain" $ }}:{{ $.Values.ports.binary }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{- define "shardlog.nodeConfig" -}}
{{- $nodes := include "shardlog.nodes" . | fromYaml -}}
cluster: {{ .Values.clusterId | default (printf "%s-%s" .Release.Namespace .Release.Name) | quote }}
name: ${POD_NAME}
role: ${ROLE}
backend: ${BACKEND}
zone: ${ZONE}
host: ${POD_NAME}.{{ include "shardlog.domain" . }}
bind: 0.0.0.0
port: {{ .Values.ports.binary }}
http_port: {{ .Values.ports.http }}
data: /var/lib/shardlog
secrets: /etc/shardlog/secrets/secrets.yaml
tls: {ca: /etc/shardlog/tls/ca.crt, certificate: /etc/shardlog/tls/tls.crt, key: /etc/shardlog/tls/tls.key}
metadata: {{ toJson $nodes.metadata }}
{{- if .Values.bucket }}
bucket: {{ toJson .Values.bucket }}
{{- else }}
object_stores: {{ get $nodes "object-store" | toJson }}
bucket:
  region: us-east-1
  name: shardlog
  ca: /etc/shardlog/tls/ca.crt
  endpoints:
  {{- range $name, $_ := get $nodes "object-store" }}
    - https://{{ $name }}.{{ include "shardlog.domain" $ }}:{{ $.Values.ports.http }}
  {{- end }}
{{- end }}
{{- end }}

apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "bucketsync.name" . }}
  labels: {{- include "bucketsync.labels" . | nindent 4 }}
data:
  {{- $config := fromYaml .Values.config }}
  {{- $text := .Values.config }}
  {{- with (.Values.archive).url }}
  {{- if hasKey $config "archive" }}{{ fail "with archive.url set, remove archive from config" }}{{ end }}
  {{- $text = printf "%s\narchive: {url: %s}\n" $text (toJson .) }}
  {{- end }}
  {{- if .Values.syncConfig }}
  {{- if or (hasKey $config "sync_config") (hasKey $config "sync_rules") }}
  {{- fail "with syncConfig set, remove sync_config or sync_rules from config" }}
  {{- end }}
  {{- $text = printf "%s\nsync_config: {path: sync.yaml}\n" $text }}
  sync.yaml: {{ toJson .Values.syncConfig }}
  {{- end }}
  service.yaml: {{ toJson $text }}

{{- with .Values.replicas }}
{{- if gt (int .maxCount) (int .count) }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ include "bucketsync.name" $ }}-replica
  labels: {{- include "bucketsync.labels" $ | nindent 4 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ include "bucketsync.name" $ }}-replica }
  minReplicas: {{ max 1 .count }}
  maxReplicas: {{ .maxCount }}
  metrics:
    - type: Resource
      resource: { name: cpu, target: { type: Utilization, averageUtilization: {{ .targetCpuPercent }} } }
    {{- $apis := $.Capabilities.APIVersions }}
    {{- if and .targetTabletWait (or ($apis.Has "custom.metrics.k8s.io/v1beta1") ($apis.Has "custom.metrics.k8s.io/v1beta2")) }}
    - type: Pods
      pods:
        metric: { name: bucketsync_tablet_wait_seconds }
        target: { type: AverageValue, averageValue: {{ .targetTabletWait | quote }} }
    {{- end }}
  behavior:
    # Each replica that goes sends its tablets to the others.
    scaleDown:
      policies: [{ type: Pods, value: 1, periodSeconds: 60 }]
{{- end }}
{{- end }}

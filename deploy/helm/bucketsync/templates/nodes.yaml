{{- $name := include "bucketsync.name" . }}
{{- $config := fromYaml .Values.config }}
{{- if $config.Error }}{{ fail (printf "config is not valid YAML: %s" $config.Error) }}{{ end }}
{{- $drain := dig "drain_seconds" 20 ($config.tuning | default dict) | toString }}
{{- if not (regexMatch "^[0-9]+$" $drain) }}
{{- fail "write tuning.drain_seconds in config as a number, since the grace period is set from it" }}
{{- end }}
{{- $scheme := ternary "HTTPS" "HTTP" (not (empty $config.tls)) }}
{{- $isAutoscaled := gt (int .Values.replicas.maxCount) (int .Values.replicas.count) }}
{{- $setsZone := false }}
{{- range .Values.env }}{{ $setsZone = or $setsZone (eq .name "BUCKETSYNC_ZONE") }}{{ end }}

{{- range $role, $group := dict "voter" .Values.voters "replica" .Values.replicas }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s" (include "bucketsync.labels" $) $role }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  {{- if or (eq $role "voter") (not $isAutoscaled) }}
  replicas: {{ $group.count }}
  {{- end }}
  # No voter is ready until the others have started. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  {{- if eq $role "replica" }}
  # A replica's data can be copied again.
  persistentVolumeClaimRetentionPolicy: { whenScaled: Delete, whenDeleted: Delete }
  {{- end }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        checksum/config: {{ list .Values.config .Values.syncConfig (.Values.archive).url | toJson | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      # The drain, and then the last flush.
      terminationGracePeriodSeconds: {{ add (atoi $drain) 30 }}
      {{- with and (eq $role "voter") (.Values.archive).serviceAccount }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: {{ eq $role "voter" | ternary "DoNotSchedule" "ScheduleAnyway" }}
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: bucketsync
          image: "{{ required "set image.repository" .Values.image.repository }}:{{ $group.imageTag | default .Values.image.tag | default .Chart.AppVersion }}"
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          args: [serve]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            # Kubernetes copies these labels from the machine since 1.35. Without them, the node has no zone.
            - { name: POD_REGION, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/region']" } } }
            - { name: POD_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            {{- if not $setsZone }}
            - { name: BUCKETSYNC_ZONE, value: "$(POD_REGION)/$(POD_ZONE)" }
            {{- end }}
            - { name: POWERSYNC_CONFIG_PATH, value: /config/service.yaml }
            - { name: BUCKETSYNC_DATA_DIR, value: /data }
            - { name: BUCKETSYNC_LISTEN, value: "0.0.0.0:8080" }
            - { name: BUCKETSYNC_ADMIN_LISTEN, value: "0.0.0.0:8081" }
            - { name: BUCKETSYNC_PEER_LISTEN, value: "0.0.0.0:7000" }
            - { name: BUCKETSYNC_ADVERTISE, value: "$(POD_NAME){{ include "bucketsync.peerSuffix" . }}" }
            - { name: BUCKETSYNC_PEERS, value: {{ include "bucketsync.peers" . | quote }} }
            - { name: BUCKETSYNC_DRAIN_NOTICE, value: {{ .Values.drainNoticeSeconds | quote }} }
            {{- if and (eq $role "replica") $isAutoscaled }}
            # A replica that is scaled away must not leave a name that every erasure waits for.
            - { name: BUCKETSYNC_EPHEMERAL, value: "true" }
            {{- end }}
            - name: BUCKETSYNC_CLUSTER_SECRET
              valueFrom: { secretKeyRef: { name: {{ .Values.secret | quote }}, key: cluster-secret } }
            - name: BUCKETSYNC_PREVIOUS_CLUSTER_SECRET
              valueFrom: { secretKeyRef: { name: {{ .Values.secret | quote }}, key: previous-cluster-secret, optional: true } }
            # These two are for `kubectl exec`.
            - { name: BUCKETSYNC_URL, value: "{{ lower $scheme }}://localhost:8081" }
            - name: BUCKETSYNC_ADMIN_TOKEN
              valueFrom: { secretKeyRef: { name: {{ .Values.secret | quote }}, key: admin-token } }
            {{- with .Values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          {{- with and (eq $role "voter") (.Values.archive).secret }}
          envFrom: [secretRef: { name: {{ quote . }} }]
          {{- end }}
          ports:
            - { name: sync, containerPort: 8080 }
            - { name: admin, containerPort: 8081 }
            - { name: peers, containerPort: 7000 }
          # On the admin port, which answers however full the tablets' port is.
          startupProbe:
            httpGet: { path: /probes/startup, port: admin, scheme: {{ $scheme }} }
            periodSeconds: 2
            # A large store takes time to open.
            failureThreshold: 900
          readinessProbe:
            httpGet: { path: /probes/readiness, port: admin, scheme: {{ $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          livenessProbe:
            httpGet: { path: /probes/liveness, port: admin, scheme: {{ $scheme }} }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{- toYaml $group.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: config, mountPath: /config, readOnly: true }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: {{ $name }} }
              {{- range prepend .Values.extraSecrets .Values.secret }}
              - secret: { name: {{ quote . }} }
              {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $group.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ $group.storage.size | quote }} } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
{{- end }}

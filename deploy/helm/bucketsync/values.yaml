# docs/kubernetes.md says how to install, scale and upgrade.

image:
  # Required. Build it from deploy/Dockerfile.
  repository: ""
  # The chart's appVersion by default.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# A Secret that you create. It needs the keys cluster-secret and admin-token. Each of its keys is also a file beside
# service.yaml, for `!file`.
secret: bucketsync
# Further Secrets whose keys become such files, such as a certificate.
extraSecrets: []

# service.yaml. A change restarts the pods, one at a time.
config: |
  replication:
    connections:
      - uri: !file source-uri
      # For several sources, give each an id, and a key in the Secret. See docs/several-sources.md.
      # - { id: billing, tag: billing, uri: !file billing-uri }
  client_auth:
    audience: [bucketsync]
    jwks:
      keys:
        - { kty: oct, alg: HS256, k: !file jwt-key }
  api:
    tokens: [!file admin-token]

# The sync config's text. Leave it empty if you use `bucketsync deploy`, which needs no restart.
syncConfig: ""

# See docs/archive.md.
archive:
  # Such as s3://BUCKET/PREFIX. Empty for none.
  url: ""
  # A Secret whose keys become the voters' environment variables, such as AWS_ACCESS_KEY_ID and AWS_REGION.
  secret: ""
  # Or a ServiceAccount for the voters, to which your cloud has given access.
  serviceAccount: ""

voters:
  # Changing it on a running cluster also takes `bucketsync voters add` or `remove`.
  count: 3
  # In place of image.tag. It keeps the voters on the old release while the read replicas are upgraded.
  imageTag: ""
  resources:
    requests: { cpu: "2", memory: 4Gi }
  storage: { size: 50Gi, className: "" }

replicas:
  count: 0
  # With maxCount above count, a HorizontalPodAutoscaler keeps their number between the two.
  maxCount: 0
  targetCpuPercent: 60
  # It also adds replicas while a new tablet would wait longer than this, on average. That applies if the cluster has
  # the custom metrics API, which must then serve bucketsync_tablet_wait_seconds for pods. "" turns it off.
  targetTabletWait: 500m
  resources:
    requests: { cpu: "2", memory: 4Gi }
  storage: { size: 50Gi, className: "" }

# For tablets. It has no admin route.
service:
  type: ClusterIP
  port: 8080
  annotations: {}

# How long a stopping pod goes on accepting. It must cover the time that your ingress takes to drop an endpoint.
drainNoticeSeconds: 10

env: []
podAnnotations: {}
nodeSelector: {}
tolerations: []

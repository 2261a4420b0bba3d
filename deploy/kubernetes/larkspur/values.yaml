# docs/kubernetes.md explains these.
image:
  # Where you have pushed the image of deploy/container/Dockerfile.
  repository: larkspur
  # Empty for the chart's appVersion.
  tag: ""
  pullSecrets: []

# Lower it only after `larkspur nodes drain`.
nodes: 3
# The first so many pods. It can't change later.
founders: 3

# The variables LARKSPUR_CLUSTER_SECRET, LARKSPUR_STOREFRONT_KEY and LARKSPUR_OPERATOR_KEY, and any other secret options.
secret: larkspur
# Has tls.crt, tls.key and ca.crt, for *.RELEASE-nodes.NAMESPACE.svc and RELEASE.NAMESPACE.svc.
tlsSecret: larkspur-tls

# Options of `larkspur node`, without their dashes. payment-url and warehouse-url are required.
options: {}

# The machines' label that names their zone. With "" nodes have no zone, and the chart makes no role.
zoneLabel: topology.kubernetes.io/zone

storage:
  size: 100Gi
  # Empty for the default. Its disks must keep what fsync has confirmed.
  className: ""

# A limit on CPU would pause the node for most of each 100 ms in a burst, so there is none.
resources:
  requests: {cpu: "1", memory: 4Gi}
  limits: {memory: 4Gi}

# For the node's JVM. The commands that you run in its pod take their flags from options.java-opts.
javaOptions: ""
nodeSelector: {}
tolerations: []
podAnnotations: {}
# For a shared folder of the archive or the backup, or further CAs.
extraVolumes: []
extraVolumeMounts: []

# The pods then run no node, so that you can restore into their disks.
paused: false

stripeAdapter:
  enabled: false
  replicas: 2
  stripeUrl: https://api.stripe.com
  # The variables LARKSPUR_PROVIDER_KEY, LARKSPUR_STRIPE_KEY and LARKSPUR_DATABASE_URL.
  secret: larkspur-stripe
  # Has tls.crt, tls.key and ca.crt, for RELEASE-stripe.NAMESPACE.svc.
  tlsSecret: larkspur-stripe-tls
  resources:
    requests: {cpu: 500m, memory: 1536Mi}
    limits: {memory: 1536Mi}

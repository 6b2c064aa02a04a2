# A secure cluster of three seeds and two more nodes, in the namespace `crank`. See ../README.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: crank
data:
  CRANK_SEEDS: crank-seed-0.crank-peers.crank.svc:7501,crank-seed-1.crank-peers.crank.svc:7501,crank-seed-2.crank-peers.crank.svc:7501
  CRANK_NODES: "5"
  CRANK_KERNELS: "8"
  CRANK_REPLICAS: "3"
  CRANK_JOIN_SECRET: /etc/crank/join.secret
  CRANK_HOSTS: crank.crank.svc,localhost
---
# Gives each pod its name, ready or not: peers must find each other before any is.
apiVersion: v1
kind: Service
metadata:
  name: crank-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: crank}
  ports:
    - {name: peers, port: 7501}
---
# Where clients begin. They then learn the nodes' own addresses.
apiVersion: v1
kind: Service
metadata:
  name: crank
spec:
  selector: {app: crank}
  ports:
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: crank
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: crank}
---
# Only the seeds are given the authority's key.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: crank-seed
spec:
  serviceName: crank-peers
  replicas: 3
  # No node is ready until the cluster is founded, so none may wait for another to be.
  podManagementPolicy: Parallel
  # Time for a replaced pod to get its votes back before an update stops the next.
  minReadySeconds: 30
  selector:
    matchLabels: {app: crank, set: crank-seed}
  template:
    metadata:
      labels: {app: crank, set: crank-seed}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 7401
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: crank}
      containers:
        - name: crank
          image: crankworks:0.1.0
          envFrom:
            - configMapRef: {name: crank}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # A node whose disk is lost is known by this address, so it is the pod's name and not its IP.
            - {name: CRANK_ADVERTISE, value: "$(POD).crank-peers.crank.svc:7501"}
          ports:
            - {name: https, containerPort: 7401}
            - {name: peers, containerPort: 7501}
          # The HTTP port may be closed until the node has joined, which may wait for `crank init`.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          # Plain /readyz would take out every pod that holds a kernel which is down.
          readinessProbe:
            httpGet: {path: /readyz/traffic, port: https, scheme: HTTPS}
            periodSeconds: 2
          # No limit on CPU: a throttled leader stalls its kernel for the rest of each period.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/crank}
            - {name: keys, mountPath: /etc/crank, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: scratch
          emptyDir: {}
        - name: keys
          secret:
            secretName: crank-keys
            defaultMode: 288 # 0440
            items:
              - {key: join.secret, path: join.secret}
              - {key: authority.key, path: authority.key}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Scale this one to grow. Before scaling it down, `crank nodes remove` the nodes that will go.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: crank-node
spec:
  serviceName: crank-peers
  replicas: 2
  # No node is ready until the cluster is founded, so none may wait for another to be.
  podManagementPolicy: Parallel
  # Time for a replaced pod to get its votes back before an update stops the next.
  minReadySeconds: 30
  selector:
    matchLabels: {app: crank, set: crank-node}
  template:
    metadata:
      labels: {app: crank, set: crank-node}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 7401
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: crank}
      containers:
        - name: crank
          image: crankworks:0.1.0
          envFrom:
            - configMapRef: {name: crank}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # A node whose disk is lost is known by this address, so it is the pod's name and not its IP.
            - {name: CRANK_ADVERTISE, value: "$(POD).crank-peers.crank.svc:7501"}
          ports:
            - {name: https, containerPort: 7401}
            - {name: peers, containerPort: 7501}
          # The HTTP port may be closed until the node has joined, which may wait for `crank init`.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          # Plain /readyz would take out every pod that holds a kernel which is down.
          readinessProbe:
            httpGet: {path: /readyz/traffic, port: https, scheme: HTTPS}
            periodSeconds: 2
          # No limit on CPU: a throttled leader stalls its kernel for the rest of each period.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/crank}
            - {name: keys, mountPath: /etc/crank, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: scratch
          emptyDir: {}
        - name: keys
          secret:
            secretName: crank-keys
            defaultMode: 288 # 0440
            items:
              - {key: join.secret, path: join.secret}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}

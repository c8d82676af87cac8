# The workers of one server. They keep nothing, and the pod worker-N runs from the folder worker-N of the Secret.
apiVersion: v1
kind: Service
metadata:
  name: worker
spec:
  clusterIP: None
  selector: { app: lanternfold-worker }
  ports:
    - { name: scan, port: 7500 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: lanternfold-worker }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: worker
spec:
  serviceName: worker
  replicas: 3
  podManagementPolicy: Parallel
  # Time for one to load its part before the next is restarted.
  minReadySeconds: 120
  selector:
    matchLabels: { app: lanternfold-worker }
  template:
    metadata:
      labels: { app: lanternfold-worker }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400 }
      containers:
        - name: worker
          image: lanternfold
          args: [serve, /var/lib/lanternfold/$(POD)]
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: LANTERNFOLD_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: scan, containerPort: 7500 }
          resources:
            requests: { cpu: "4", memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
          volumeMounts:
            - { name: identities, mountPath: /var/lib/lanternfold }
      volumes:
        - name: identities
          projected:
            defaultMode: 0400
            sources:
              - secret:
                  name: worker-0
                  items: [{ key: keys.toml, path: worker-0/keys.toml }, { key: worker.toml, path: worker-0/worker.toml }]
              - secret:
                  name: worker-1
                  items: [{ key: keys.toml, path: worker-1/keys.toml }, { key: worker.toml, path: worker-1/worker.toml }]
              - secret:
                  name: worker-2
                  items: [{ key: keys.toml, path: worker-2/keys.toml }, { key: worker.toml, path: worker-2/worker.toml }]

# One share's server. docs/kubernetes.md says how to make its Secret and its ConfigMap.
apiVersion: v1
kind: Service
metadata:
  name: server
spec:
  type: LoadBalancer
  selector: { app: lanternfold-server }
  # Its peers must reach it before it can become ready, and limits go by the caller's own address.
  publishNotReadyAddresses: true
  externalTrafficPolicy: Local
  ports:
    - { name: library, port: 7400 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: server
spec:
  serviceName: server
  replicas: 1
  selector:
    matchLabels: { app: lanternfold-server }
  template:
    metadata:
      labels: { app: lanternfold-server }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch }
      containers:
        - name: server
          image: lanternfold
          args: [serve, /var/lib/lanternfold]
          env:
            - name: LANTERNFOLD_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: library, containerPort: 7400 }
            - { name: monitor, containerPort: 7499 }
          readinessProbe:
            httpGet: { path: /ready, port: monitor }
          resources:
            requests: { cpu: "2", memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
          volumeMounts:
            - { name: data, mountPath: /var/lib/lanternfold }
            - { name: identity, mountPath: /var/lib/lanternfold/keys.toml, subPath: keys.toml }
            - { name: identity, mountPath: /var/lib/lanternfold/node.toml, subPath: node.toml }
            - { name: identity, mountPath: /var/lib/lanternfold/card.toml, subPath: card.toml }
            - { name: identity, mountPath: /var/lib/lanternfold/invitation.toml, subPath: invitation.toml }
            - { name: workers, mountPath: /var/lib/lanternfold/workers.toml, subPath: workers.toml }
      volumes:
        - name: identity
          secret: { secretName: server, defaultMode: 0400 }
        - name: workers
          configMap: { name: workers }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 64Gi }

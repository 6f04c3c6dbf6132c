# Kelpie's CSI driver. docs/kubernetes.md says what to do first. Put your own registry in both images named kelpie-csi.
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.kelpie}
spec: {attachRequired: true, fsGroupPolicy: File, volumeLifecycleModes: [Persistent]}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: kelpie}
provisioner: csi.kelpie
allowVolumeExpansion: true
# So that a file system pauses in an outage, and doesn't go read-only.
parameters: {outage: wait}
mountOptions: [discard]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: controller, namespace: kelpie}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: kelpie-controller}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
  - {apiGroups: [""], resources: [nodes, pods], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses, csinodes, volumeattributesclasses], verbs: [get, list, watch]}
  - {apiGroups: [storage.k8s.io], resources: [volumeattachments], verbs: [get, list, watch, patch]}
  - {apiGroups: [storage.k8s.io], resources: [volumeattachments/status], verbs: [patch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshots], verbs: [get, list, watch, update]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotclasses], verbs: [get, list, watch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents], verbs: [get, list, watch, update, patch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents/status], verbs: [update, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: kelpie-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: kelpie-controller}
subjects: [{kind: ServiceAccount, name: controller, namespace: kelpie}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: leases, namespace: kelpie}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, list, watch, create, update, delete]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: leases, namespace: kelpie}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: leases}
subjects: [{kind: ServiceAccount, name: controller, namespace: kelpie}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: controller, namespace: kelpie}
spec:
  # One must outlive the host whose volumes it is to free.
  replicas: 2
  selector: {matchLabels: {app: kelpie-controller}}
  template:
    metadata: {labels: {app: kelpie-controller}}
    spec:
      serviceAccountName: controller
      priorityClassName: system-cluster-critical
      # Only the socket's own user can connect to it.
      securityContext: {runAsUser: 65532, runAsNonRoot: true}
      # For the API of its host's own node, which listens only on the loopback address.
      hostNetwork: true
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: kelpie-controller}}}
      volumes: [{name: socket, emptyDir: {}}]
      containers:
        - name: kelpie
          image: kelpie-csi:0.4.0
          args: [controller, "--api=127.0.0.1:341", "--endpoint=unix:///csi/csi.sock"]
          env: [{name: KELPIE_TOKEN, valueFrom: {secretKeyRef: {name: controller, key: token}}}]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v6.3.0
          args: [--csi-address=/csi/csi.sock, --timeout=2m, --leader-election, --default-fstype=ext4]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.12.0
          args: [--csi-address=/csi/csi.sock, --timeout=2m, --leader-election]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v2.2.0
          args: [--csi-address=/csi/csi.sock, --timeout=2m, --leader-election]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.6.0
          args: [--csi-address=/csi/csi.sock, --timeout=2m, --leader-election]
          volumeMounts: [{name: socket, mountPath: /csi}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: node, namespace: kelpie}
spec:
  selector: {matchLabels: {app: kelpie-node}}
  template:
    metadata: {labels: {app: kelpie-node}}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      hostNetwork: true
      tolerations: [{operator: Exists}]
      volumes:
        - {name: socket, hostPath: {path: /var/lib/kubelet/plugins/csi.kelpie, type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: dev, hostPath: {path: /dev, type: Directory}}
      containers:
        - name: kelpie
          image: kelpie-csi:0.4.0
          args: [node, "--api=127.0.0.1:341", "--endpoint=unix:///csi/csi.sock"]
          env: [{name: KELPIE_TOKEN, valueFrom: {secretKeyRef: {name: node, key: token}}}]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
            - {name: dev, mountPath: /dev}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.16.0
          args: [--csi-address=/csi/csi.sock, --kubelet-registration-path=/var/lib/kubelet/plugins/csi.kelpie/csi.sock]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}

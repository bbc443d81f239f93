# One retrain, from a bucket to a bucket, on Kubernetes 1.33 or later. docs/run.md explains it.
# Change the lines that are marked, and run `kubectl create --filename job.yaml`.
apiVersion: batch/v1
kind: Job
metadata:
  name: week-41 # Change this.
spec:
  parallelism: &pods 8 # Change this, and --nodes below.
  completions: *pods
  completionMode: Indexed
  # A pod exits with 0 only once the model is written, so pods that never got a machine need not run.
  successPolicy:
    rules: [{ succeededCount: 1 }]
  # With one limit for the whole Job, the wait for a new pod would double with every pod that was lost.
  backoffLimitPerIndex: 2
  podFailurePolicy:
    rules:
      # A machine that is taken away is no failure of the job. Status 143 follows SIGTERM.
      - { action: Ignore, onPodConditions: [{ type: DisruptionTarget }] }
      - { action: Ignore, onExitCodes: { operator: In, values: [143] } }
      # The input is wrong, or the job does not fit.
      - { action: FailJob, onExitCodes: { operator: In, values: [2, 3] } }
  template:
    metadata:
      labels: { app: rotamax }
    spec:
      restartPolicy: Never
      # A pod has this long to hand its copies over. Use your machines' notice.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 65534, runAsGroup: 65534, seccompProfile: { type: RuntimeDefault } }
      # A job needs pods on two machines or more.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: rotamax } }
          matchLabelKeys: [batch.kubernetes.io/job-name]
      volumes:
        - { name: disk, emptyDir: {} }
      containers:
        - name: rotamax
          image: YOUR_REGISTRY/rotamax # Change this.
          args:
            - run
            # Change these six.
            - s3://shop/week-41
            - --label-column=category
            - --text-column=title
            - --state=s3://shop/runs/41
            - --out=s3://shop/models/week-41
            - --nodes=8
            - --host=$(MACHINE)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7470
            - --health=0.0.0.0:7472
            - --json
          env:
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            # Kubernetes 1.35 and later copy this label from the machine. Without it, pods have no zone.
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          # The AWS_* variables. Leave the secret out if the pods' service account has a role.
          envFrom:
            - secretRef: { name: rotamax-bucket, optional: true }
          # rotamax takes its threads and its memory from these limits. Change them.
          resources:
            limits: { cpu: 7, memory: 28Gi }
          volumeMounts:
            - { name: disk, mountPath: /tmp }
          ports:
            - { name: nodes, containerPort: 7470 }
            - { name: health, containerPort: 7472 }
          # A pod that hangs is replaced. The others carry on without it meanwhile.
          livenessProbe:
            httpGet: { path: /health, port: health }
            initialDelaySeconds: 10
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }

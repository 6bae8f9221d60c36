apiVersion: v2
name: bucketsync
description: Syncs Postgres to offline-first apps over the PowerSync protocol
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"

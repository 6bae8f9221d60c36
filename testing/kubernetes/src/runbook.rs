//! The steps of docs/kubernetes.md, as an operator takes them.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::command::run;
use crate::control_plane::{NAMESPACE, items, text};
use crate::pod::{Host, name};

const CHART: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/helm/bucketsync");
const PATIENCE: Duration = Duration::from_secs(600);
/// A node refuses one of under 16 characters.
const ADMIN_TOKEN: &str = "the-admin-token-of-this-test";

pub struct Operator {
    pub host: Host,
    pub source_uri: String,
    pub jwt_key: Value,
}

impl Operator {
    /// With the chart's default `service.yaml`.
    pub fn install(&self, sync_config: &str) -> Result<()> {
        println!("install");
        self.set_cluster_secrets("first", None)?;
        let values = json!({"image": {"repository": "bucketsync"}, "syncConfig": sync_config, "replicas": {"count": 1}});
        self.helm("install", &values)?;
        self.settle()
    }

    pub fn change_everything(&self, sync_config: &str) -> Result<()> {
        println!("deploy through a pod");
        self.host.exec("bs-voter-0", "deploy /dev/stdin", sync_config)?;

        println!("roll to a new cluster secret");
        self.set_cluster_secrets("second", Some("first"))?;
        self.host.api.kubectl("rollout restart statefulset --selector app.kubernetes.io/instance=bs", "")?;
        self.settle()?;

        println!("roll to five voters and two replicas, without the old secret");
        self.set_cluster_secrets("second", None)?;
        self.helm("upgrade --reuse-values", &json!({"voters": {"count": 5}, "replicas": {"count": 2}}))?;
        self.settle()?;
        for index in [3, 4] {
            self.change_voters("add", index)?;
        }
        self.settle()?;

        println!("evict a voter, and be refused a second");
        until("the disruption budget", || Ok(self.evict("bs-voter-1").is_ok()))?;
        let refusal = self.evict("bs-voter-2").err().map(|error| error.to_string()).unwrap_or_default();
        ensure!(refusal.contains("disruption budget"), "the second eviction gave {refusal:?}");
        self.settle()?;

        println!("replace a voter's volume");
        self.host.api.kubectl("delete --wait=false pvc/data-bs-voter-2 pod/bs-voter-2", "")?;
        self.settle()?;

        println!("go back to three voters");
        for index in [3, 4] {
            self.change_voters("remove", index)?;
        }
        self.helm("upgrade --reuse-values", &json!({"voters": {"count": 3}}))?;
        self.settle()?;

        println!("leave the replicas to an autoscaler, which has one as its least");
        self.helm("upgrade --reuse-values", &json!({"replicas": {"count": 1, "maxCount": 4}}))?;
        self.host.api.get("horizontalpodautoscaler bs-replica")?;
        self.settle()?;
        until("the volume to go", || Ok(self.host.api.get("pvc data-bs-replica-1").is_err()))
    }

    pub fn check_and_uninstall(&self) -> Result<()> {
        let status: Value = serde_json::from_str(&self.host.exec("bs-replica-0", "status --json", "")?)?;
        let ready = |voter: bool| {
            items(&status["nodes"])
                .filter(|node| node["voter"] == voter && node["report"]["ready"] == true)
                .count()
        };
        ensure!((ready(true), ready(false)) == (3, 1), "{status:#}");
        self.wait_for_dns()?;
        self.host.exec("bs-voter-0", "verify", "")?;

        println!("uninstall");
        self.host.exec("bs-voter-0", "teardown --yes", "")?;
        run(&mut self.host.api.command("helm uninstall bs"), "")?;
        until("the pods to go", || Ok(items(&self.host.api.get("pods")?["items"]).count() == 0))
    }

    fn change_voters(&self, verb: &str, index: u8) -> Result<()> {
        let arguments = format!("voters {verb} bs-voter-{index}.bs-nodes.{NAMESPACE}.svc:7000");
        self.host.exec("bs-voter-0", &arguments, "").map(drop)
    }

    fn set_cluster_secrets(&self, current: &str, previous: Option<&str>) -> Result<()> {
        let mut keys = json!({
            "cluster-secret": current, "admin-token": ADMIN_TOKEN, "source-uri": self.source_uri, "jwt-key": self.jwt_key,
        });
        if let Some(previous) = previous {
            keys["previous-cluster-secret"] = previous.into();
        }
        let secret = json!({"apiVersion": "v1", "kind": "Secret", "metadata": {"name": "bucketsync"}, "stringData": keys});
        self.host.api.kubectl("replace --force --filename -", &secret.to_string()).map(drop)
    }

    fn helm(&self, verb: &str, values: &Value) -> Result<()> {
        run(self.host.api.command(&format!("helm {verb} --values - bs")).arg(CHART), &values.to_string())
            .map(drop)
    }

    fn evict(&self, pod: &str) -> Result<()> {
        let eviction = json!({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}});
        self.host.api.post(pod, "eviction", &eviction)
    }

    /// A replica calls its peers, so it is ready before they can call it by name, as `verify` must.
    fn wait_for_dns(&self) -> Result<()> {
        until("DNS to follow the pods", || {
            let (pods, hosts) =
                (self.host.api.get("pods")?, fs::read_to_string(self.host.dir.join("hosts"))?);
            let record = |pod: &Value| format!("{} {}.", text(&pod["status"]["podIP"]), name(pod));
            Ok(items(&pods["items"]).all(|pod| hosts.contains(&record(pod))))
        })
    }

    /// Waits until every pod is current and ready, and none is on its way out.
    fn settle(&self) -> Result<()> {
        until("the rollout", || {
            let (pods, sets) = (self.host.api.get("pods")?, self.host.api.get("statefulsets")?);
            let is_steady = |pod: &Value| {
                pod["metadata"].get("deletionTimestamp").is_none()
                    && items(&pod["status"]["conditions"])
                        .any(|it| it["type"] == "Ready" && it["status"] == "True")
            };
            let is_current = |set: &Value| {
                set["status"]["observedGeneration"] == set["metadata"]["generation"]
                    && set["status"]["updatedReplicas"] == set["spec"]["replicas"]
                    && set["status"]["readyReplicas"] == set["spec"]["replicas"]
            };
            let wanted: u64 = items(&sets["items"]).filter_map(|set| set["spec"]["replicas"].as_u64()).sum();
            let pods: Vec<_> = items(&pods["items"]).collect();
            Ok(pods.len() as u64 == wanted
                && pods.into_iter().all(is_steady)
                && items(&sets["items"]).all(is_current))
        })
    }
}

fn until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = std::time::Instant::now();
    while !holds()? {
        ensure!(start.elapsed() < PATIENCE, "timed out waiting for {what}");
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}

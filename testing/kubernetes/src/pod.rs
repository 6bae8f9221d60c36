//! Turns a pod's spec into a real process: its variables, its volumes and its probes. It runs the program that was
//! built here, and not the image, so a volume is a folder, and a variable that names its mount path is rewritten.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;

use crate::command::{run, words};
use crate::control_plane::{Api, items, text};

/// Where and what the test runs.
#[derive(Clone)]
pub struct Host {
    pub api: Api,
    pub program: PathBuf,
    pub dir: PathBuf,
}

pub fn name(object: &Value) -> &str {
    text(&object["metadata"]["name"])
}

pub fn container(pod: &Value) -> &Value {
    &pod["spec"]["containers"][0]
}

impl Host {
    /// The pod's program, without arguments, in the network namespace of `address`.
    pub fn command(&self, pod: &Value, address: &str) -> Result<Command> {
        let mut variables = self.variables(pod)?;
        for mount in items(&container(pod)["volumeMounts"]) {
            let volume = items(&pod["spec"]["volumes"]).find(|volume| volume["name"] == mount["name"]);
            let folder = self.volume(pod, volume.context("a mount names no volume")?)?;
            for value in variables.values_mut() {
                if let Ok(rest) = Path::new(value).strip_prefix(text(&mount["mountPath"])) {
                    *value = folder.join(rest).display().to_string();
                }
            }
        }
        let mut command = words(&format!("ip netns exec {address}"));
        command.arg(&self.program).envs(variables);
        Ok(command)
    }

    /// As `kubectl exec POD -- bucketsync ARGUMENTS`.
    pub fn exec(&self, pod: &str, arguments: &str, input: &str) -> Result<String> {
        let pod = self.api.get(&format!("pod {pod}"))?;
        run(self.command(&pod, text(&pod["status"]["podIP"]))?.args(arguments.split_whitespace()), input)
    }

    fn variables(&self, pod: &Value) -> Result<BTreeMap<String, String>> {
        let mut variables = BTreeMap::<String, String>::new();
        for variable in items(&container(pod)["env"]) {
            let (field, secret) =
                (&variable["valueFrom"]["fieldRef"], &variable["valueFrom"]["secretKeyRef"]);
            let value = if field["fieldPath"] == "metadata.name" {
                name(pod).to_owned()
            } else if let Some(label) =
                field["fieldPath"].as_str().and_then(|it| it.strip_prefix("metadata.labels['"))
            {
                pod["metadata"]["labels"][label.trim_end_matches("']")]
                    .as_str()
                    .unwrap_or_default()
                    .to_owned()
            } else if secret.is_object() {
                match self.secret(text(&secret["name"]))?.remove(text(&secret["key"])) {
                    Some(value) => value,
                    None if secret["optional"] == true => continue,
                    None => bail!("there is no {secret}"),
                }
            } else {
                let value = variable["value"].as_str().with_context(|| format!("cannot set {variable}"))?;
                variables
                    .iter()
                    .fold(value.to_owned(), |value, (name, is)| value.replace(&format!("$({name})"), is))
            };
            variables.insert(text(&variable["name"]).to_owned(), value);
        }
        Ok(variables)
    }

    fn secret(&self, name: &str) -> Result<BTreeMap<String, String>> {
        let decode =
            |(key, value): (String, String)| Ok((key, String::from_utf8(BASE64_STANDARD.decode(value)?)?));
        self.data(&format!("secret {name}"))?.into_iter().map(decode).collect()
    }

    fn data(&self, object: &str) -> Result<BTreeMap<String, String>> {
        Ok(serde_json::from_value(self.api.get(object)?["data"].take())?)
    }

    fn volume(&self, pod: &Value, volume: &Value) -> Result<PathBuf> {
        if let Some(claim) = volume["persistentVolumeClaim"]["claimName"].as_str() {
            // By the claim's id, so that one that was deleted and made again is empty.
            let folder = self.dir.join(text(&self.api.get(&format!("pvc {claim}"))?["metadata"]["uid"]));
            fs::create_dir_all(folder.join("lost+found"))?;
            return Ok(folder);
        }
        let folder = self.dir.join(name(pod));
        fs::create_dir_all(&folder)?;
        for source in items(&volume["projected"]["sources"]) {
            let files = match source["secret"]["name"].as_str() {
                Some(secret) => self.secret(secret)?,
                None => self.data(&format!("configmap {}", text(&source["configMap"]["name"])))?,
            };
            files.iter().try_for_each(|(name, content)| fs::write(folder.join(name), content))?;
        }
        Ok(folder)
    }
}

/// Runs one of the pod's HTTP probes, such as `readinessProbe`.
pub fn probe(pod: &Value, address: &str, kind: &str) -> Result<()> {
    let (probe, ports) = (&container(pod)[kind], &container(pod)["ports"]);
    let port = items(ports).find(|port| port["name"] == probe["httpGet"]["port"]).context("no such port")?;
    let limit = Duration::from_secs(probe["timeoutSeconds"].as_u64().context("no such probe")?);
    let address: SocketAddr = format!("{address}:{}", port["containerPort"]).parse()?;
    let mut socket = TcpStream::connect_timeout(&address, limit)?;
    socket.set_read_timeout(Some(limit))?;
    write!(socket, "GET {} HTTP/1.0\r\n\r\n", text(&probe["httpGet"]["path"]))?;
    let mut reply = String::new();
    socket.read_to_string(&mut reply)?;
    ensure!(reply.split(' ').nth(1) == Some("200"), "{kind} failed: {reply}");
    Ok(())
}

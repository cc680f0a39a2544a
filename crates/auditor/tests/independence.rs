//! The auditor guards against bugs in the other crates, so it must not contain their code.

use std::process::Command;

const VERIFIER_NAME: &str = "mesa-auditor-ed25519";

#[test]
fn auditor_depends_only_on_its_own_verifier_and_registry_crates() {
    let output = Command::new(env!("CARGO"))
        .args(["metadata", "--no-deps", "--offline", "--format-version=1"])
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let packages = metadata["packages"].as_array().unwrap();
    for package in packages {
        let package_name = package["name"].as_str().unwrap();
        for dependency in package["dependencies"].as_array().unwrap() {
            let name = dependency["name"].as_str().unwrap();
            if name == VERIFIER_NAME {
                assert_eq!(package_name, env!("CARGO_PKG_NAME"), "only the auditor may use {name}");
            } else if [env!("CARGO_PKG_NAME"), VERIFIER_NAME].contains(&package_name) {
                let is_from_registry =
                    dependency["source"].as_str().is_some_and(|source| source.starts_with("registry+"));
                assert!(is_from_registry, "{name} is not a registry crate");
                assert!(
                    name != "rand" || dependency["kind"] == "dev",
                    "`rand::rng()` shares its state with the whole thread"
                );
                assert!(
                    !["ed25519-simd", "ed25519-zebra"].contains(&name),
                    "{name} is the primary executor's verifier"
                );
            }
        }
    }
}

//! Options that have been renamed still work under their former names, which the help does not show.

use std::process::Command;

fn output_of(arguments: &str) -> String {
    let output =
        Command::new(env!("CARGO_BIN_EXE_rotamax")).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn rings_means_replicas_per_slice() {
    let plan = "plan --rows 4000000 --features 50000 --classes 8000 --nodes 24 --memory 4GiB";
    let former = output_of(&format!("{plan} --rings 3"));
    assert_eq!(former, output_of(&format!("{plan} --replicas-per-slice 3")));
    assert_ne!(former, output_of(&format!("{plan} --replicas-per-slice 1")));
}

#[test]
fn a_node_takes_the_former_names_of_its_timeouts() {
    let help = output_of("node --silence 5s --lease 5s --help");
    assert!(help.contains("--failure-timeout") && help.contains("--etcd-lease"), "{help}");
    assert!(!help.contains("--silence") && !help.contains("--lease"), "{help}");
}

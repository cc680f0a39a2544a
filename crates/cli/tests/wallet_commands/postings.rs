//! `mesa export postings` writes each row exactly once across kills.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::shell::Shell;

const EXPORT: &str = "export postings --cursor-file cursor.json";

#[test]
fn killed_export_continues_without_a_gap_or_a_repeated_row() {
    let shell = Shell::start(1);
    let open_rows = || {
        std::fs::File::options().append(true).create(true).open(shell.directory.path().join("rows")).unwrap()
    };
    for round in 0..4 {
        let mut follower =
            shell.build_command(&format!("{EXPORT} --follow")).stdout(open_rows()).spawn().unwrap();
        let (reference, deadline) = (format!("invoice-{round}"), Instant::now() + Duration::from_secs(60));
        shell.run_text(&format!("transfer --key alice --to bob --amount 1 --reference {reference}"));
        while !shell.read_file("rows").contains(&reference) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        let second_export = shell.build_command(&format!("{EXPORT} --out rows")).output().unwrap();
        follower.kill().unwrap();
        follower.wait().unwrap();
        assert!(
            String::from_utf8_lossy(&second_export.stderr).contains("another export"),
            "{second_export:?}"
        );
        // A kill can also leave a part of a row.
        open_rows().write_all(br#"{"height":"#).unwrap();
    }
    shell.run_text(&format!("{EXPORT} --out rows"));
    let rows = shell.read_file("rows");
    assert_eq!(rows, shell.run_text("export postings"));
    assert_eq!(rows.matches("invoice-").count(), 4 * 3);

    shell.write_file("other", &rows);
    shell.assert_failure(&format!("{EXPORT} --out other"), "the output was replaced");
    shell.assert_failure(&format!("{EXPORT} --out rows --guardian bob"), "another --guardian");
    shell.assert_failure("export postings --out mesa-data/wallets/bob.json", "is a key file");
    shell.assert_failure(EXPORT, "--cursor-file needs --out");
}

#[test]
fn following_export_outlasts_an_outage() {
    let mut shell = Shell::start(1);
    let mut command = shell.build_command("export postings --follow");
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut rows = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut warnings = BufReader::new(follower.stderr.take().unwrap()).lines();
    shell.run_text("transfer --key alice --to bob --amount 1");
    rows.next();
    shell.cluster.kill_validator(0).unwrap();
    let warning = warnings.next();
    shell.cluster.start_stopped().unwrap();
    shell.cluster.wait_until_ready().unwrap();
    shell.run_text("transfer --key alice --to bob --amount 2 --reference later");
    let has_row = rows.any(|row| row.unwrap().contains("later"));
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(has_row, "the export ended with {warning:?}");
}

//! `mesa export postings` writes each row exactly once across kills.

use std::fs::Permissions;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::shell::Shell;

const EXPORT: &str = "export postings --cursor-file cursor.json";

#[test]
fn killed_export_continues_without_a_gap_or_a_repeated_row() {
    let shell = Shell::start(1);
    for round in 0..4 {
        let mut follower =
            shell.build_command(&format!("{EXPORT} --follow")).stdout(open_rows(&shell)).spawn().unwrap();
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
        open_rows(&shell).write_all(br#"{"height":"#).unwrap();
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

fn open_rows(shell: &Shell) -> std::fs::File {
    std::fs::File::options().append(true).create(true).open(shell.directory.path().join("rows")).unwrap()
}

fn send_payment(shell: &Shell) {
    shell.run_text("transfer --key alice --to bob --amount 1 --asset EUR");
}

#[test]
fn a_restart_keeps_its_uncommitted_rows_and_replaces_the_zeros_of_a_power_loss() {
    let (shell, command) = (Shell::start(1), format!("{EXPORT} --out rows"));
    send_payment(&shell);
    shell.run_text(&command);
    let (cursor, committed) = (shell.read_file("cursor.json"), shell.read_file("rows"));
    (0..2).for_each(|_| send_payment(&shell));
    let expected = shell.run_text("export postings");
    let middle = (committed.len() + expected.len()) / 2;
    let with_zeros =
        |start: usize| format!("{}{}{}", &expected[..start], "\0".repeat(64), &expected[start + 64..]);
    for rows in [expected.clone(), expected[..middle].into(), with_zeros(middle), with_zeros(committed.len())]
    {
        shell.write_file("cursor.json", &cursor);
        shell.write_file("rows", &rows);
        shell.run_text(&command);
        assert_eq!(shell.read_file("rows"), expected);
    }
}

#[test]
fn an_export_deletes_nothing_that_another_program_wrote() {
    let (shell, command) = (Shell::start(1), format!("{EXPORT} --out rows --asset EUR"));
    send_payment(&shell);
    shell.run_text(&command);
    let committed = shell.read_file("rows");
    for has_new_rows in [false, true] {
        for foreign in [shell.run_text("export postings --asset USD"), "warning\n".into(), "warning".into()] {
            has_new_rows.then(|| send_payment(&shell));
            shell.write_file("rows", format!("{committed}{foreign}"));
            shell
                .assert_failure(&command, &format!("move all after the first {} elsewhere", committed.len()));
            assert_eq!(shell.read_file("rows"), format!("{committed}{foreign}"));
        }
    }
    shell.write_file("rows", &committed);
    shell.run_text(&command);
    assert_eq!(shell.read_file("rows"), shell.run_text("export postings --asset EUR"));

    let status = shell.build_command(&command).stderr(open_rows(&shell)).status().unwrap();
    assert!(!status.success() && shell.read_file("rows").contains("the standard error is the output too"));
}

#[test]
fn a_following_export_commits_nothing_after_its_output_has_changed() {
    type Change = fn(&Shell);
    let changes: [(Change, &str); 3] = [
        (
            |shell| {
                std::fs::rename(shell.directory.path().join("rows"), shell.directory.path().join("old"))
                    .unwrap()
            },
            "--after-height",
        ),
        (|shell| open_rows(shell).set_len(0).unwrap(), "--after-height"),
        (|shell| open_rows(shell).write_all(b"warning\n").unwrap(), "not this export's rows"),
    ];
    let shell = Shell::start(1);
    send_payment(&shell);
    for (index, (change_output, expected)) in changes.into_iter().enumerate() {
        shell.write_file("rows", "");
        let (name, length) = (format!("cursor-{index}"), shell.run_text("export postings").len());
        let mut command = shell.build_command(&format!("export postings --follow --cursor-file {name}"));
        let follower = command.stdout(open_rows(&shell)).stderr(Stdio::piped()).spawn().unwrap();
        let is_committed = || {
            let text = std::fs::read_to_string(shell.directory.path().join(&name)).unwrap_or_default();
            text.contains(&format!(r#""output_bytes":{length}}}"#))
        };
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_committed() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        change_output(&shell);
        send_payment(&shell);
        let message = String::from_utf8(follower.wait_with_output().unwrap().stderr).unwrap();
        assert!(message.contains(expected) && is_committed(), "{message}");
    }
}

#[test]
fn a_refused_export_stores_no_cursor() {
    let shell = Shell::start(1);
    send_payment(&shell);
    shell.assert_failure(&format!("{EXPORT} --out rows --after-height 1000000000"), "afterHeight");
    shell.assert_failure(
        &format!("{EXPORT} --out rows --after-height 1 --after-chain {}", "0".repeat(64)),
        "does not name chain",
    );
    shell.assert_failure(&format!("{EXPORT} --out rows --guardian 4000"), "wallet 4000");
    shell.run_text(&format!("{EXPORT} --out rows"));
    assert_eq!(shell.read_file("rows"), shell.run_text("export postings"));
}

#[test]
fn an_export_appends_to_an_output_that_it_may_not_read() {
    check_unreadable_output("logs/rows");
}

#[test]
fn an_export_appends_to_an_output_in_a_directory_that_it_may_not_search() {
    check_unreadable_output("logs");
}

/// Exports to `logs/rows`, while `restricted_name` is only writable.
fn check_unreadable_output(restricted_name: &str) {
    let shell = Shell::start(1);
    std::fs::create_dir(shell.directory.path().join("logs")).unwrap();
    std::os::unix::fs::symlink("logs/rows", shell.directory.path().join("rows")).unwrap();
    let (path, mut output) = (shell.directory.path().join(restricted_name), open_rows(&shell));
    let set_mode = |mode| std::fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    let run_export = |output: std::fs::File| {
        let (export, mut command) = (shell.build_command(EXPORT), Command::new("setpriv"));
        command.stdout(output);
        // Root reads any file unless it lacks these capabilities.
        if path.metadata().unwrap().uid() == 0 {
            command.arg("--bounding-set=-dac_override,-dac_read_search");
        }
        command.arg(export.get_program()).args(export.get_args()).current_dir(&shell.directory);
        set_mode(0o200);
        let result =
            command.envs(export.get_envs().filter_map(|(name, value)| Some((name, value?)))).output();
        set_mode(0o700);
        String::from_utf8(result.unwrap().stderr).unwrap()
    };
    for _ in 0..2 {
        send_payment(&shell);
        assert_eq!(run_export(open_rows(&shell)), "");
        assert_eq!(shell.read_file("rows"), shell.run_text("export postings"));
    }
    let committed = shell.read_file("rows");
    output.write_all(b"foreign\n").unwrap();
    assert!(
        run_export(open_rows(&shell))
            .contains(&format!("move all after the first {} elsewhere", committed.len()))
    );
    assert_eq!(shell.read_file("rows"), format!("{committed}foreign\n"));
    if path.is_dir() {
        output.set_len(committed.len() as u64).unwrap();
        std::fs::remove_file(path.join("rows")).unwrap();
        send_payment(&shell);
        let error = run_export(output);
        assert!(error.contains("the output was replaced or truncated"), "{error}");
    }
}

/// The descriptor stands for one that another user opened. Root could open the file again, so the test checks its offset.
#[test]
fn an_export_writes_through_its_inherited_output() {
    let shell = Shell::start(1);
    let path = shell.directory.path().join("rows");
    let mut output = std::fs::File::create(&path).unwrap();
    for _ in 0..2 {
        send_payment(&shell);
        assert!(shell.build_command(EXPORT).stdout(output.try_clone().unwrap()).status().unwrap().success());
        assert_eq!(shell.read_file("rows"), shell.run_text("export postings"));
        assert_eq!(std::io::Seek::stream_position(&mut output).unwrap(), path.metadata().unwrap().len());
    }
}

//! Copies and damages a stopped validator's files, without knowing their formats.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rand::Rng;
use rand::seq::IndexedRandom;

/// Lists the regular files below `directory` with their lengths.
fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let (path, metadata) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if metadata.is_dir() {
            files.extend(list_files(&path)?);
        } else if metadata.is_file() {
            files.push((path, metadata.len()));
        }
    }
    files.sort();
    Ok(files)
}

pub fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    for (path, _) in list_files(source)? {
        let copy_path = destination.join(path.strip_prefix(source)?);
        copy_path.parent().map(fs::create_dir_all).transpose()?;
        fs::copy(&path, &copy_path).with_context(|| format!("cannot copy {}", path.display()))?;
    }
    Ok(())
}

/// Truncates, deletes or changes one byte of a random file below `directory`, and describes the damage.
pub fn damage_file(directory: &Path, rng: &mut impl Rng) -> anyhow::Result<String> {
    let mut files = list_files(directory)?;
    files.retain(|(_, length)| *length > 0);
    let (path, length) = files.choose(rng).with_context(|| format!("{} has no data", directory.display()))?;
    let (file, offset) = (File::options().read(true).write(true).open(path)?, rng.random_range(0..*length));
    let action = match rng.random_range(0..4) {
        0 => file.set_len(offset).map(|()| format!("truncated to {offset} bytes")),
        1 => fs::remove_file(path).map(|()| "deleted".to_owned()),
        _ => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset).map(|()| format!("inverted at offset {offset}"))
        }
    }?;
    Ok(format!("{} ({length} bytes) was {action}", path.display()))
}

//! The data folder on a real file system, with each engine.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use kelpie_env::{FileError, Folder, Rt};
use kelpie_event_loop::Polling;
use kelpie_os::{DataFolder, Engine, FolderError, run};

const BLOCK: usize = 4096;
const ENGINES: [Engine; 2] = [Engine::Threads, Engine::Uring];

/// Also tries memory-backed storage, which on most kernels refuses direct I/O.
fn on_each_engine(test: impl AsyncFn(Rt, Rc<DataFolder>, &Path)) {
    for parent in [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"] {
        for engine in ENGINES {
            let scratch = tempfile::tempdir_in(parent).unwrap();
            let path = scratch.path().join("new/data");
            run(async |rt| {
                test(rt.clone(), DataFolder::open_with(rt, &path, engine, Polling::On).unwrap(), &path).await
            });
        }
    }
}

fn blocks(byte: u8, count: usize) -> Bytes {
    vec![byte; count * BLOCK].into()
}

fn at(block: usize) -> u64 {
    (block * BLOCK) as u64
}

#[test]
fn holes_and_the_space_past_the_end_read_as_zeros() {
    on_each_engine(async |_, folder, _| {
        let file = folder.open("a").await.unwrap();
        // Leaves a used buffer for the read to pick up.
        folder.open("b").await.unwrap().write(0, vec![blocks(9, 4)]).await.unwrap();
        file.write_synced(at(1), vec![blocks(7, 1)]).await.unwrap();
        assert_eq!(file.size(), at(2));
        assert!(
            file.read(0, 4 * BLOCK).await.unwrap() == [blocks(0, 1), blocks(7, 1), blocks(0, 2)].concat()
        );
        assert!(file.read(at(50), BLOCK).await.unwrap() == blocks(0, 1));
    });
}

/// What this process has had fetched from block devices.
fn bytes_from_devices() -> u64 {
    let counters = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

#[test]
fn an_uncached_read_shows_every_write_and_goes_to_the_drive_each_time() {
    on_each_engine(async |_, folder, path| {
        let file = folder.open("a").await.unwrap();
        file.write_synced(0, vec![blocks(1, 256)]).await.unwrap();
        // Not every file system is on a device, nor does every kernel count.
        let (plain, before) = (std::fs::File::open(path.join("a")).unwrap(), bytes_from_devices());
        rustix::fs::fadvise(&plain, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        std::fs::read(path.join("a")).unwrap();
        let is_counted = bytes_from_devices() - before >= at(256) && !path.starts_with("/dev/shm");

        for round in 2..6 {
            file.write(at(255), vec![blocks(round, 1)]).await.unwrap();
            let before = bytes_from_devices();
            assert!(file.read_uncached(at(250), BLOCK).await.unwrap() == blocks(1, 1));
            assert!(!is_counted || bytes_from_devices() > before, "the page cache answered");
            let last = file.read_uncached(at(255), 2 * BLOCK).await.unwrap();
            assert!(last == [blocks(round, 1), blocks(0, 1)].concat());
        }
    });
}

/// Bug 3082. With `data=journal`, ext4 accepts `O_DIRECT` and uses the page cache.
#[test]
fn an_uncached_read_sees_rot_on_a_file_system_that_only_pretends_to_read_directly() {
    struct Mounted<'a>(&'a Path);
    impl Drop for Mounted<'_> {
        fn drop(&mut self) {
            let _ = Command::new("umount").arg("--lazy").arg(self.0).status();
        }
    }
    for mode in ["ordered", "journal"] {
        let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let shell = |line: &str| {
            Command::new("sh").args(["-ec", line]).current_dir(&scratch).status().unwrap().success()
        };
        if !shell(&format!(
            "mkdir mount; mkfs.ext4 -qb 4096 drive 32M; mount -o loop,data={mode} drive mount"
        )) {
            return eprintln!("SKIPPED: mounting a loop device needs root");
        }
        let path = scratch.path().join("mount");
        let _mounted = Mounted(&path);
        run(async |rt| {
            let folder = DataFolder::open_with(rt, path.join("data"), Engine::Uring, Polling::On).unwrap();
            let file = folder.open("a").await.unwrap();
            file.write_synced(0, vec![blocks(0x42, 1)]).await.unwrap();
            // This empties the journal.
            assert!(shell("fsfreeze -f mount; fsfreeze -u mount"));
            assert!(file.read(0, BLOCK).await.unwrap() == blocks(0x42, 1));

            let drive = std::fs::File::options().write(true).open(scratch.path().join("drive")).unwrap();
            let image = std::fs::read(scratch.path().join("drive")).unwrap();
            for (nth, _) in image.chunks(BLOCK).enumerate().filter(|(_, block)| *block == blocks(0x42, 1)) {
                drive.write_all_at(&blocks(0x99, 1), at(nth)).unwrap();
            }
            assert!(
                file.read_uncached(0, BLOCK).await.unwrap() == blocks(0x99, 1),
                "the page cache answered"
            );
        });
    }
}

#[test]
fn parts_of_any_size_and_number_are_joined() {
    on_each_engine(async |_, folder, path| {
        let file = folder.open("a").await.unwrap();
        let whole: Bytes = (0..1024 * BLOCK).map(|index| (index % 251) as u8).collect();
        let parts = whole.chunks(1001).flat_map(|part| [whole.slice_ref(part), Bytes::new()]).collect();
        file.write(0, parts).await.unwrap();
        file.write(at(5000), vec![]).await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(file.size(), whole.len() as u64);
        assert!(file.read(0, whole.len()).await.unwrap() == whole);
        assert!(std::fs::read(path.join("a")).unwrap() == whole);
    });
}

#[test]
fn more_operations_than_any_queue_holds_all_finish() {
    on_each_engine(async |_, folder, _| {
        let files = try_join_all(["a", "b", "c", "d", "e"].map(|name| folder.open(name))).await.unwrap();
        let write = |n: usize| match n % 50 {
            0 => files[n % 5].write_synced(at(n / 5), vec![blocks(n as u8, 1)]),
            _ => files[n % 5].write(at(n / 5), vec![blocks(n as u8, 1)]),
        };
        try_join_all((0..2000).map(write)).await.unwrap();
        let read = try_join_all((0..2000).map(|n| files[n % 5].read(at(n / 5), BLOCK))).await.unwrap();
        assert!(read.iter().enumerate().all(|(n, bytes)| *bytes == blocks(n as u8, 1)));
    });
}

#[test]
fn a_write_carries_on_when_its_future_and_file_are_dropped() {
    on_each_engine(async |rt, folder, _| {
        let (first, second) = (folder.open("a").await.unwrap(), folder.open("a").await.unwrap());
        drop(first.write(0, vec![blocks(3, 2)]));
        drop(first);
        while second.size() < at(2) {
            rt.sleep(Duration::from_millis(1)).await;
        }
        assert!(second.read(0, 2 * BLOCK).await.unwrap() == blocks(3, 2));
    });
}

#[test]
fn space_is_taken_and_given_back() {
    on_each_engine(async |_, folder, path| {
        let used = || std::fs::metadata(path.join("a")).unwrap().blocks() * 512;
        let file = folder.open("a").await.unwrap();
        file.reserve(0, at(256)).await.unwrap();
        assert!(file.size() == at(256) && used() >= at(256));
        file.write_synced(0, vec![blocks(5, 2)]).await.unwrap();
        file.punch(at(1), at(300)).await.unwrap();
        assert!(file.size() == at(256) && used() < at(128));
        assert!(file.read(0, 2 * BLOCK).await.unwrap() == [blocks(5, 1), blocks(0, 1)].concat());
        file.truncate(0).await.unwrap();
        assert_eq!(file.size(), 0);
        assert!(file.read(0, BLOCK).await.unwrap() == blocks(0, 1));
        assert!(folder.free_space() > 0);
    });
}

#[test]
fn files_are_renamed_listed_and_removed() {
    on_each_engine(async |_, folder, path| {
        for name in ["a", "b", "c"] {
            folder.open(name).await.unwrap();
        }
        folder.rename("b", "c").await.unwrap();
        folder.sync().await.unwrap();
        std::fs::create_dir(path.join("lost+found")).unwrap();
        assert_eq!(folder.list().await.unwrap(), ["a", "c"]);
        folder.remove("a").await.unwrap();
        assert_eq!(folder.list().await.unwrap(), ["c"]);
        assert!(matches!(folder.rename("a", "d").await, Err(FileError::Failed(_))));
    });
}

#[test]
fn nothing_is_saved_in_a_file_that_somebody_has_deleted_and_its_folder_stays_empty() {
    on_each_engine(async |_, folder, path| {
        let file = folder.open("a").await.unwrap();
        file.write_synced(0, vec![blocks(1, 1)]).await.unwrap();
        std::fs::remove_file(path.join("a")).unwrap();
        for count in [1, 64] {
            assert!(
                file.write_synced(0, vec![blocks(2, count)]).await.is_err(),
                "{count} blocks pass for saved"
            );
        }
        assert!(file.sync().await.is_err() && folder.check_names().await.is_err());
        assert!(folder.open("b").await.is_err() && folder.list().await.unwrap().is_empty());
    });
}

#[test]
fn a_file_or_folder_that_somebody_has_swapped_is_noticed() {
    on_each_engine(async |_, folder, path| {
        let _file = folder.open("a").await.unwrap();
        for (place, aside) in
            [(path.join("a"), path.join("aside")), (path.into(), path.with_extension("aside"))]
        {
            std::fs::rename(&place, &aside).unwrap();
            std::fs::write(&place, "another").unwrap();
            assert!(folder.check_names().await.is_err(), "{place:?}");
            std::fs::remove_file(&place).unwrap();
            std::fs::rename(&aside, &place).unwrap();
            assert_eq!(folder.check_names().await, Ok(()));
        }
    });
}

#[test]
fn a_folders_own_removals_and_renames_raise_no_alarm() {
    on_each_engine(async |_, folder, _| {
        let files = try_join_all(["a", "b", "c"].map(|name| folder.open(name))).await.unwrap();
        folder.remove("a").await.unwrap();
        folder.rename("b", "c").await.unwrap();
        for file in &files {
            file.write_synced(0, vec![blocks(1, 1)]).await.unwrap();
        }
        assert_eq!(folder.check_names().await, Ok(()));
        assert_eq!(folder.open("b").await.unwrap().size(), 0);
        assert_eq!(folder.open("c").await.unwrap().size(), at(1));
    });
}

#[test]
fn an_open_file_keeps_the_folder_locked() {
    let scratch = tempfile::tempdir().unwrap();
    run(async |rt| {
        let open = || DataFolder::open(rt.clone(), scratch.path());
        let file = open().unwrap().open("a").await.unwrap();
        assert!(matches!(open(), Err(FolderError::InUse(_))));
        drop(file);
        assert!(open().is_ok());
    });
}

#[test]
fn either_engine_reads_what_the_other_wrote() {
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for (round, engine) in (0..4).zip(ENGINES.into_iter().cycle()) {
        run(async |rt| {
            let file = DataFolder::open_with(rt, scratch.path(), engine, Polling::On)
                .unwrap()
                .open("a")
                .await
                .unwrap();
            assert!(file.read(0, BLOCK).await.unwrap() == blocks(round, 1));
            file.write(0, vec![blocks(round + 1, 1)]).await.unwrap();
        });
    }
}

use std::os::unix::fs::{PermissionsExt, lchown, symlink};

use super::*;

#[test]
fn an_input_is_recognised_under_any_name() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    fs::create_dir_all(path("model/weights")).unwrap();
    fs::write(path("rows"), "").unwrap();
    fs::write(path("answers"), "").unwrap();
    fs::hard_link(path("rows"), path("twin")).unwrap();
    symlink("rows", path("link")).unwrap();
    symlink("model/new", path("dangling")).unwrap();
    let check = |output| check_not_input(&path(output), &[path("rows"), path("model")]);
    for output in ["rows", "twin", "link", "dangling", "model/weights/new", "model/../rows", ""] {
        assert!(check(output).is_err(), "{output}");
    }
    for output in ["answers", "new", "/dev/null"] {
        check(output).unwrap();
    }
}

#[test]
fn a_link_that_is_planted_during_the_work_is_not_followed() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let work = WorkFolder::beside(&path("model"), "resume", |_| false).unwrap();
    let precious = path("home").join(work.path().file_name().unwrap()).join("thesis");
    fs::create_dir_all(&precious).unwrap();
    fs::rename(path(".model.resume"), path("moved")).unwrap();
    symlink("home", path(".model.resume")).unwrap();
    work.remove_all_but(|_| false).unwrap();
    drop(work);
    assert!(precious.exists());
}

#[test]
fn another_users_link_folder_or_file_is_not_trusted() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    symlink("thesis", path("answers")).unwrap();
    fs::create_dir(path(".model.resume")).unwrap();
    assert!(follow_links(&path("answers")).unwrap().ends_with("thesis"));
    // Only root can give files away, and `make test` runs as root.
    if work_folder::own_user() == 0 {
        lchown(path("answers"), Some(4321), None).unwrap();
        lchown(path(".model.resume"), Some(4321), None).unwrap();
        assert!(follow_links(&path("answers")).is_err());
        let work = WorkFolder::beside(&path("model"), "resume", |_| false).unwrap();
        assert!(work.path().canonicalize().unwrap().parent().unwrap().ends_with(".model.resume-0"));

        fs::write(path("planted"), "").unwrap();
        lchown(path("planted"), Some(4321), None).unwrap();
        for name in ["", "planted"] {
            fs::set_permissions(path(name), fs::Permissions::from_mode(0o777)).unwrap();
        }
        replace_file(&path("planted"), |_| Ok(())).unwrap();
        let written = path("planted").metadata().unwrap();
        assert_eq!((written.uid(), written.mode() & 0o111), (0, 0));
    }
}

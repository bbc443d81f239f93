"""The layout of the web page, measured in a real browser."""

import shutil
from datetime import datetime, timezone
from urllib.parse import urljoin

import pytest
from conftest import command, eventually
from playwright.sync_api import expect, sync_playwright

import rotamax


@pytest.fixture
def page(cluster):
    address = command("cluster", "status", "--cluster", cluster)["nodes"][0]["web"]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1024, "height": 800})
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(address)
        yield page
        browser.close()
        assert not errors


@pytest.fixture
def submit(cluster, catalogue):
    """Submits a job with these options. The job is deleted after the test."""
    jobs = []

    def submit(*options):
        jobs.append(command("submit", catalogue.train, *options, "--cluster", cluster))
        return jobs[-1]

    yield submit
    for job in jobs:
        command("delete", job["job"], "--cluster", cluster)


def show(page, job):
    page.click(f'a[href="#{job["job"]}"]')
    page.wait_for_selector(f'#detail h2:has-text("Job {job["job"]} ")')


def test_the_longest_names_leave_every_column_on_the_screen(page, submit):
    show(page, submit("--name", "W" * 100, "--user", "W" * 64, "--epochs", 1, "--wait"))
    for selector in "html", "#jobs":
        assert page.eval_on_selector(selector, "it => it.scrollWidth - it.clientWidth") == 0


def test_the_loss_chart_is_filled_by_the_epochs_done_so_far(page, submit, cluster):
    job, client = submit("--epochs", 2000), rotamax.Client(cluster)
    eventually(lambda: client.status(job["job"]).committed_epoch >= 3)
    done = client.cancel(job["job"]).committed_epoch
    assert done < 1000
    show(page, job)
    page.wait_for_selector(f'#detail svg text:text-is("{done}")')
    share = "it => it.getBBox().width / it.ownerSVGElement.viewBox.baseVal.width"
    assert page.eval_on_selector("#detail polyline", share) > 0.8


def test_a_job_shows_its_validation_figures(page, submit, cluster, catalogue):
    job = submit("--validation", catalogue.test, "--epochs", 2, "--wait")
    figures = command("evaluate", job["job"], catalogue.test, "--cluster", cluster)
    show(page, job)
    page.wait_for_selector(f'#jobs td:text-is("{figures["top1"]:.2%}")')
    assert f"{figures['log_loss']:.4f}" in page.inner_text('#detail .panel:has-text("Top-5")')


def test_jobs_are_filtered_by_user_and_state_and_say_when_they_ran(page, submit, cluster):
    def listed():
        return [int(name.split()[0]) for name in page.locator("#jobs a").all_inner_texts()]

    done = submit("--user", "ada", "--epochs", 1, "--wait")
    cancelled, other = submit("--user", "ada", "--epochs", 2000), submit("--user", "bo")
    command("cancel", cancelled["job"], "--cluster", cluster)
    page.select_option("#user", "bo")
    assert listed() == [other["job"]]
    page.select_option("#user", "ada")
    eventually(lambda: listed() == [cancelled["job"], done["job"]])
    page.select_option("#state", "done")
    page.reload()
    eventually(lambda: listed() == [done["job"]])
    submitted = datetime.fromtimestamp(done["submitted_at"], timezone.utc)
    assert page.get_attribute("#jobs time", "datetime") == f"{submitted:%FT%T}.000Z"


def test_details_stay_on_the_screen_and_a_long_error_stays_folded(page, submit):
    show(page, submit("--epochs", 1, "--wait"))
    overview = page.request.get(urljoin(page.url, "overview.json")).json()
    failed = {**overview["jobs"][-1], "state": "failed", "error": {"message": "no room; " * 200}}
    overview["jobs"] = [{**failed, "job": number} for number in range(1, 201)]
    page.route("**/overview.json", lambda route: route.fulfill(json=overview))
    page.wait_for_selector('a[href="#200"]')
    show(page, {"job": 1})
    expect(page.locator("#detail svg")).to_be_in_viewport(ratio=1)

    def height(selector):
        return page.eval_on_selector(selector, "it => it.offsetHeight")

    assert height("#jobs .selected") < 50 and height("#detail details") < 30
    page.click("#detail summary")
    overview["jobs"][0]["name"] = "redrawn"
    page.wait_for_selector('#detail h2:has-text("redrawn")')
    assert height("#detail details") > 100

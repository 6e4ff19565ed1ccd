"""The dashboard in headless Chromium."""

import base64
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service

from .waiting import wait_until

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--no-proxy-server", "--hide-scrollbars",
         "--ignore-certificate-errors"]  # a cluster is its own authority
HAS_LOADED = """return "theme" in document.documentElement.dataset &&
    performance.getEntriesByType("resource").every((one) => one.responseStatus > 0)"""


class Browser:
    """Elements are named by CSS selectors."""

    def __init__(self, width: int = 1440, height: int = 1000) -> None:
        options: Any = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in [*FLAGS, f"--window-size={width},{height}", *(["--no-sandbox"] * (os.geteuid() == 0))]:
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        service = Service(str(shutil.which("chromedriver")))
        self.driver: Any = webdriver.Chrome(service=service, options=options)

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *exception: object) -> None:
        self.driver.quit()

    def open(self, address: str) -> None:
        """Chromium drops its requests when a network interface comes or goes, as other clusters' do."""
        def loads() -> bool:
            self.driver.get("about:blank")
            with suppress(WebDriverException):
                self.driver.get(address)
            return bool(self.run(HAS_LOADED))

        wait_until(loads, f"{address.partition('#')[0]} to load", every_s=0.5)

    def run(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)

    def go(self, fragment: str) -> None:
        self.run("location.hash = arguments[0]", fragment)

    def texts(self, selector: str) -> list[str]:
        """Of the visible elements, with each run of white space as one space."""
        texts = self.run("return [...document.querySelectorAll(arguments[0])]"
                         ".filter((one) => one.checkVisibility()).map((one) => one.innerText ?? '')",
                         selector)
        return [" ".join(text.split()) for text in texts]

    def wait_for(self, selector: str, words: str = "", timeout_s: float = 120) -> None:
        try:
            wait_until(lambda: any(words in text for text in self.texts(selector)),
                       f"'{words}' in {selector}", timeout_s, every_s=0.25)
        except TimeoutError as problem:
            problem.add_note(f"The page says: {self.texts('body')}\nIts errors: {self.errors()}")
            raise

    def click(self, selector: str) -> None:
        self.wait_for(selector)
        self.driver.find_element("css selector", selector).click()

    def type(self, selector: str, text: str) -> None:
        self.wait_for(selector)
        self.driver.find_element("css selector", selector).send_keys(text)

    def download(self, selector: str, file: Path) -> Path:
        """Clicks, and waits until the page has saved `file`."""
        self.driver.execute_cdp_cmd("Browser.setDownloadBehavior",
                                    {"behavior": "allow", "downloadPath": str(file.parent)})
        self.click(selector)
        try:
            wait_until(lambda: file.exists() and file.stat().st_size > 0, f"the download of {file.name}")
        except TimeoutError as problem:
            problem.add_note(f"The page says: {self.texts('.note')}")
            raise
        return file

    def errors(self) -> list[str]:
        """Exceptions and breaches of the security policy since the last call, but not failed requests."""
        return [entry["message"] for entry in self.driver.get_log("browser") if entry["source"] != "network"]

    def prefer(self, scheme: str) -> None:
        """Makes "light" or "dark" the system's colour scheme."""
        features = [{"name": "prefers-color-scheme", "value": scheme}]
        self.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})

    def photograph(self, file: Path) -> None:
        """The whole page, however long."""
        width, height = self.run("return [document.body.clientWidth, document.body.clientHeight]")
        clip = {"x": 0, "y": 0, "width": width, "height": height, "scale": 1}
        shot = self.driver.execute_cdp_cmd("Page.captureScreenshot",
                                           {"captureBeyondViewport": True, "clip": clip})
        file.write_bytes(base64.b64decode(shot["data"]))

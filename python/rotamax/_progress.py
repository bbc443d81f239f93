"""A progress bar for a terminal or a notebook."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

OnProgress = Callable[[str, float], None]


@contextmanager
def progress_bar(shown: bool) -> Iterator[OnProgress | None]:
    """Yields a function that takes the name of a stage and the share of it that is done."""
    if not shown:
        yield None
        return

    from tqdm.auto import tqdm

    layout = "{desc} {percentage:3.0f}%|{bar}| {elapsed}<{remaining}"
    with tqdm(total=1.0, bar_format=layout, miniters=0) as bar:

        def show(stage: str, share: float) -> None:
            starts_afresh = stage != bar.desc and share < bar.n
            bar.set_description_str(stage, refresh=False)
            if starts_afresh:
                bar.reset()
            bar.update(min(share, 1.0) - bar.n)

        yield show

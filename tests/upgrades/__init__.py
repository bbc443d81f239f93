"""Opens what earlier releases stored, with the present build. README.md describes the files."""

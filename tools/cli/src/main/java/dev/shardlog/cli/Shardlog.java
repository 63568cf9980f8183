package dev.shardlog.cli;

import dev.shardlog.cli.load.ExportCommand;
import dev.shardlog.cli.load.LoadCommand;
import dev.shardlog.cli.nodes.AddCommand;
import dev.shardlog.cli.nodes.CertsCommand;
import dev.shardlog.cli.nodes.CreateCommand;
import dev.shardlog.cli.nodes.DownCommand;
import dev.shardlog.cli.nodes.InitCommand;
import dev.shardlog.cli.nodes.MoveBucketCommand;
import dev.shardlog.cli.nodes.PromoteCommand;
import dev.shardlog.cli.nodes.RecoverCommand;
import dev.shardlog.cli.nodes.RollCommand;
import dev.shardlog.cli.nodes.RunCommand;
import dev.shardlog.cli.nodes.UpCommand;
import dev.shardlog.cli.operate.AcceptLossCommand;
import dev.shardlog.cli.operate.CanStopCommand;
import dev.shardlog.cli.operate.ConsumersCommand;
import dev.shardlog.cli.operate.DeclareLostCommand;
import dev.shardlog.cli.operate.DrainCommand;
import dev.shardlog.cli.operate.FallbackCommand;
import dev.shardlog.cli.operate.HistoryCommand;
import dev.shardlog.cli.operate.JobCommand;
import dev.shardlog.cli.operate.MirrorCommand;
import dev.shardlog.cli.operate.RemoveCommand;
import dev.shardlog.cli.operate.SetCommand;
import dev.shardlog.cli.operate.StatusCommand;
import dev.shardlog.cli.operate.SteerCommand;
import dev.shardlog.cli.operate.SwitchCommand;
import dev.shardlog.cli.operate.TokenCommand;
import dev.shardlog.cli.operate.WaitCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.NodeMain;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Printable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. The exit status is 0 on full success, 2 after a wrong command line, and otherwise 1. */
@Command(
        name = "shardlog",
        description = "A search database whose write-ahead log moves between brokers and object storage under load.",
        versionProvider = Shardlog.Version.class,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpAutoWidth = true,
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            RollCommand.class,
            StatusCommand.class,
            WaitCommand.class,
            CanStopCommand.class,
            SwitchCommand.class,
            SteerCommand.Pause.class,
            SteerCommand.Resume.class,
            SteerCommand.Rollback.class,
            HistoryCommand.class,
            FallbackCommand.class,
            ConsumersCommand.class,
            LoadCommand.class,
            JobCommand.Restore.class,
            JobCommand.Reindex.class,
            ExportCommand.class,
            BenchCommand.class,
            BenchMergeCommand.class,
            InitCommand.class,
            CreateCommand.class,
            CertsCommand.class,
            TokenCommand.class,
            RunCommand.class,
            AddCommand.class,
            RemoveCommand.class,
            DrainCommand.class,
            MoveBucketCommand.class,
            MirrorCommand.class,
            PromoteCommand.class,
            DeclareLostCommand.class,
            AcceptLossCommand.class,
            RecoverCommand.class,
            SetCommand.class,
            TestCommand.class,
            ReleaseCommand.class
        })
public final class Shardlog {
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"shardlog " + Levels.OWN.release() + ", at formats up to " + Levels.OWN.highest()};
        }
    }

    private Shardlog() {}

    public static void main(String[] words) {
        NodeMain.shortenDnsCache();
        NodeMain.chooseFolderOfLibraries();
        System.exit(commandLine().execute(words));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Shardlog())
                .registerConverter(Role.class, Role::labelled)
                .registerConverter(URI.class, Shardlog::url)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(Shardlog::wrongUsage)
                .setExecutionExceptionHandler(Shardlog::failed);
    }

    private static URI url(String word) {
        try {
            return new URI(word);
        } catch (URISyntaxException malformed) {
            throw new CommandLine.TypeConversionException("'" + word + "' is not a URL such as http://127.0.0.1:9200");
        }
    }

    private static int wrongUsage(ParameterException wrong, String[] words) {
        CommandLine command = wrong.getCommandLine();
        PrintWriter err = command.getErr();
        if (words.length == 0) {
            command.usage(err);
        } else {
            err.println("shardlog: " + Printable.withoutSecrets(String.valueOf(wrong.getMessage())));
            UnmatchedArgumentException.printSuggestions(wrong, err);
            err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int failed(Exception error, CommandLine command, ParseResult parsed) throws Exception {
        String why = switch (error) {
            case Failure expected -> expected.getMessage();
            case FileSystemException file
            when file.getReason() == null ->
                "cannot use " + file.getFile() + " (" + file.getClass().getSimpleName() + ")";
            case IOException other -> String.valueOf(other.getMessage());
            default -> throw error;
        };
        ("shardlog: " + Printable.withoutSecrets(why))
                .lines()
                .map(Printable::line)
                .forEach(command.getErr()::println);
        return CommandLine.ExitCode.SOFTWARE;
    }
}
